// Delegates a record with `replay`, and applies one transaction that stays uncommitted. After a line of
// input, calls the handle's `revoke` with a timeout of 500 ms, unless the mode is `skip`. After another line,
// prints the revoke's resolution, and then the transaction's outcome and whether the handle can read.
// Usage: PROGRAM PROFILE revoke|skip
#include <leasehold.h>
#include <stdio.h>
#include <string.h>

// Returns the kind of the next event that reports a transaction, or -1 after 30 s without an event.
static int wait_for_transaction(LeaseholdClient *client, bool includes_applied) {
  for (const LeaseholdEvent *event; (event = leasehold_poll_event(client, 30000)) != NULL;) {
    if (event->kind == LEASEHOLD_EVENT_KIND_FAILED) return event->kind;
    if (event->kind == LEASEHOLD_EVENT_KIND_COMMITTED && event->last > 0) return event->kind;
    if (event->kind == LEASEHOLD_EVENT_KIND_APPLIED && includes_applied) return event->kind;
  }
  return -1;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  LeaseholdClient *client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  const char *keys[] = {"board"};
  LeaseholdValue *request = leasehold_build_map(
      "name", leasehold_create_string("match/1"), "keys", leasehold_create_strings(keys, 1), "replay",
      leasehold_create_boolean(true), "checkpoint_interval_ms", leasehold_create_integer(10000), NULL);
  const LeaseholdEvent *event = leasehold_call(client, 0, "delegate", request, 20000);
  if (event->kind == LEASEHOLD_EVENT_KIND_ERROR) return 2;
  uint64_t handle = leasehold_get_integer(event->value);
  puts("delegated");
  getchar();

  LeaseholdValue *transaction = leasehold_create_transaction();
  leasehold_append_add(transaction, "board", 0, 1);
  if (leasehold_submit_transaction(client, handle, transaction) == 0) return 2;
  if (wait_for_transaction(client, true) != LEASEHOLD_EVENT_KIND_APPLIED) return 2;
  puts("applied");
  getchar();

  request = NULL;
  if (strcmp(arguments[2], "revoke") == 0) {
    event = leasehold_call(client, handle, "revoke", NULL, 500);
    const char *id_text = leasehold_get_text(leasehold_get_field(event->value, "transaction_id"));
    if (event->kind != LEASEHOLD_EVENT_KIND_ERROR || id_text == NULL || id_text[0] == '\0') return 2;
    uint64_t height = leasehold_get_integer(leasehold_get_field(event->value, "valid_until_height"));
    request = leasehold_build_map("transaction_id", leasehold_create_string(id_text), "valid_until_height",
                                  leasehold_create_integer(height), NULL);
  }
  puts("called");
  getchar();

  if (request != NULL) {
    event = leasehold_call(client, 0, "resolve_transaction", request, 60000);
    if (event->kind == LEASEHOLD_EVENT_KIND_ERROR) return 2;
    if (leasehold_get_integer(leasehold_get_field(event->value, "height")) > 0) return 2;
  }
  int outcome = wait_for_transaction(client, false);
  event = leasehold_call(client, handle, "read", NULL, 10000);
  printf("%s, read %s\n", outcome == LEASEHOLD_EVENT_KIND_COMMITTED ? "committed" : outcome < 0 ? "pending" : "rolled back",
         event->kind == LEASEHOLD_EVENT_KIND_ERROR ? leasehold_get_text(leasehold_get_field(event->value, "code")) : "ok");
  leasehold_free_client(client);
  return 0;
}
