// A subscriber does not poll while over 64 MiB of updates arrive, and the match then finishes.
// Prints the last sequence that its notices report, the final one, and the types of its last notices.
// Usage: PROGRAM PROFILE FINISHES_FIRST
#include <inttypes.h>
#include <leasehold.h>
#include <stdio.h>
#include <stdlib.h>

enum { UPDATE_COUNT = 1500 };

static const LeaseholdValue *call_method(LeaseholdClient *client, uint64_t target, const char *method, LeaseholdValue *input) {
  const LeaseholdEvent *event = leasehold_call(client, target, method, input, 30000);
  if (event->kind == LEASEHOLD_EVENT_KIND_ERROR) exit(2);
  return event->value;
}

static void wait_for_event(LeaseholdClient *client, LeaseholdEventKind kind) {
  const LeaseholdEvent *event;
  while ((event = leasehold_poll_event(client, 30000)) && event->kind != kind) {}
  if (!event) exit(2);
}

/** Reads notices until none arrives for 3 s, and advances `sequence` by them. */
static void read_notices(LeaseholdClient *spectator, uint64_t *sequence) {
  for (const LeaseholdEvent *event; (event = leasehold_poll_event(spectator, 3000));) {
    if (event->kind != LEASEHOLD_EVENT_KIND_NOTICE) continue;
    const LeaseholdValue *state = leasehold_get_field(event->value, "state");
    const LeaseholdValue *field = leasehold_get_field(state ? state : event->value, "sequence");
    if (leasehold_get_integer(field)) *sequence = leasehold_get_integer(field);
    const char *type = leasehold_get_text(leasehold_get_field(event->value, "type"));
    if (strcmp(type, "update")) printf("%s ", type);
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  LeaseholdClient *server = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  LeaseholdClient *spectator = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  const char *keys[] = {"board"};
  uint64_t match = leasehold_get_integer(call_method(server, 0, "delegate",
      leasehold_build_map("name", leasehold_create_string("match"), "keys", leasehold_create_strings(keys, 1), NULL)));
  LeaseholdValue *token = leasehold_create_string(leasehold_get_text(call_method(server, match, "issue_observer_token", NULL)));
  call_method(spectator, 0, "join", leasehold_build_map("token", token, "subscribe", leasehold_create_boolean(true), NULL));

  static uint8_t value[60000];
  LeaseholdValue *transaction = leasehold_create_transaction();
  leasehold_append_put(transaction, "board", value, sizeof value);
  for (int index = 0; index < UPDATE_COUNT; index++) {
    if (!leasehold_submit_transaction(server, match, transaction)) return 2;
    wait_for_event(server, LEASEHOLD_EVENT_KIND_APPLIED);
  }
  uint64_t sequence = 0;
  if (!atoi(arguments[2])) read_notices(spectator, &sequence);
  leasehold_clear_transaction(transaction);
  leasehold_append_put(transaction, "board", (const uint8_t *)"final", 5);
  if (!leasehold_submit(server, match, leasehold_get_bytes(transaction), leasehold_get_length(transaction), (const uint8_t *)"", 0)) return 2;
  wait_for_event(server, LEASEHOLD_EVENT_KIND_APPLIED);
  while (leasehold_poll_event(server, 3000)) {}
  read_notices(spectator, &sequence);
  printf("\n%" PRIu64 " %d\n", sequence, UPDATE_COUNT + 1);
  return 0;
}
