// Plays one match as a game server, a player and a spectator. Usage: match PROFILE

#include <inttypes.h>
#include <leasehold.h>
#include <stdio.h>
#include <stdlib.h>

enum { TIMEOUT_MS = 30000 };

static void exit_with_error(const LeaseholdValue *error) {
  fprintf(stderr, "%s: %s\n", leasehold_get_text(leasehold_get_field(error, "code")),
          leasehold_get_text(leasehold_get_field(error, "message")));
  exit(1);
}

static LeaseholdClient *create_client(const char *profile) {
  LeaseholdClient *client = leasehold_create_client(
      leasehold_build_map("profile", leasehold_create_string(profile), NULL));
  if (!client) exit_with_error(leasehold_get_last_error());
  return client;
}

// The result is valid until the next call or event.
static const LeaseholdValue *call_method(LeaseholdClient *client, uint64_t target,
                                         const char *method, LeaseholdValue *input) {
  const LeaseholdEvent *event = leasehold_call(client, target, method, input, TIMEOUT_MS);
  if (event->kind == LEASEHOLD_EVENT_KIND_ERROR) exit_with_error(event->value);
  return event->value;
}

// A game would instead poll with a timeout of 0 in its main loop, and handle every kind.
static const LeaseholdEvent *wait_for_event(LeaseholdClient *client, LeaseholdEventKind kind,
                                            const char *notice_type) {
  for (const LeaseholdEvent *event; (event = leasehold_poll_event(client, TIMEOUT_MS));) {
    if (event->kind == LEASEHOLD_EVENT_KIND_FAILED) exit_with_error(event->value);
    const char *type = leasehold_get_text(leasehold_get_field(event->value, "type"));
    if (event->kind == kind && strcmp(type, notice_type) == 0) return event;
  }
  fprintf(stderr, "no event arrived within %d ms\n", TIMEOUT_MS);
  exit(1);
}

static uint64_t join_match(LeaseholdClient *client, const LeaseholdValue *token) {
  LeaseholdValue *input =
      leasehold_build_map("token", leasehold_create_string(leasehold_get_text(token)), "subscribe",
                          leasehold_create_boolean(true), NULL);
  return leasehold_get_integer(call_method(client, 0, "join", input));
}

static uint64_t decode_integer(const LeaseholdValue *record) {
  uint64_t integer = 0;
  for (size_t index = 0; index < 8 && index < leasehold_get_length(record); index++)
    integer |= (uint64_t)leasehold_get_bytes(record)[index] << (8 * index);
  return integer;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "usage: %s PROFILE\n", arguments[0]);
    return 2;
  }
  LeaseholdClient *server = create_client(arguments[1]);
  LeaseholdClient *player = create_client(arguments[1]);
  LeaseholdClient *spectator = create_client(arguments[1]);

  // The server locks the records. The entry fee is atomic with the lock.
  const char *keys[] = {"c/board", "c/pool", "c/wallet"};
  LeaseholdValue *fee = leasehold_create_transaction();
  leasehold_append_add(fee, "c/wallet", 0, 100);
  leasehold_append_transfer(fee, "c/wallet", 0, "c/pool", 0, 10);
  uint64_t match = leasehold_get_integer(call_method(
      server, 0, "delegate",
      leasehold_build_map("name", leasehold_create_string("c/match"), "keys",
                          leasehold_create_strings(keys, 3), "transaction", fee, NULL)));

  // The player may only put the board. The spectator may only watch.
  const char *operations[] = {"put"};
  LeaseholdValue *scope = leasehold_build_map(
      "slot", leasehold_create_integer(1), "keys", leasehold_create_strings(keys, 1), "operations",
      leasehold_create_strings(operations, 1), NULL);
  uint64_t player_handle = join_match(player, call_method(server, match, "issue_token", scope));
  join_match(spectator, call_method(server, match, "issue_observer_token", NULL));

  LeaseholdValue *transaction = leasehold_create_transaction();
  leasehold_append_put(transaction, "c/board", (const uint8_t *)"e2e4", 4);
  if (!leasehold_submit_transaction(player, player_handle, transaction))
    exit_with_error(leasehold_get_last_error());
  wait_for_event(player, LEASEHOLD_EVENT_KIND_APPLIED, "");

  const LeaseholdValue *update =
      wait_for_event(spectator, LEASEHOLD_EVENT_KIND_NOTICE, "update")->value;
  const LeaseholdValue *board = leasehold_get_item(leasehold_get_field(update, "values"), 0);
  printf("the spectator sees %.*s\n", (int)leasehold_get_length(board), leasehold_get_bytes(board));

  // A transaction with a result is the last. Its commit hands the records back.
  leasehold_clear_transaction(transaction);
  leasehold_append_transfer(transaction, "c/pool", 0, "c/wallet", 0, 7);
  if (!leasehold_submit(server, match, leasehold_get_bytes(transaction),
                        leasehold_get_length(transaction), (const uint8_t *)"won", 3))
    exit_with_error(leasehold_get_last_error());
  wait_for_event(server, LEASEHOLD_EVENT_KIND_NOTICE, "closed");

  const LeaseholdValue *records = call_method(
      server, 0, "read", leasehold_build_map("keys", leasehold_create_strings(keys, 3), NULL));
  printf("the wallet has %" PRIu64 "\n", decode_integer(leasehold_find_record(records, "c/wallet")));

  leasehold_free_value(transaction);
  leasehold_free_client(spectator);
  leasehold_free_client(player);
  leasehold_free_client(server);
  return 0;
}
