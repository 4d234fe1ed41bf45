// Delegates a record. After a line of input, calls the handle's `revoke`, and
// prints the error's code. After another line, prints whether `resolve_transaction` finds a receipt.
// Usage: PROGRAM PROFILE TIMEOUT_MS
#include <leasehold.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  LeaseholdClient *client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  const char *keys[] = {"board"};
  LeaseholdValue *request = leasehold_build_map("name", leasehold_create_string("match/1"), "keys",
                                                leasehold_create_strings(keys, 1), NULL);
  const LeaseholdEvent *event = leasehold_call(client, 0, "delegate", request, 20000);
  if (event->kind == LEASEHOLD_EVENT_KIND_ERROR) return 2;
  uint64_t handle = leasehold_get_integer(event->value);
  puts("delegated");
  getchar();

  event = leasehold_call(client, handle, "revoke", NULL, strtoul(arguments[2], NULL, 10));
  if (event->kind != LEASEHOLD_EVENT_KIND_ERROR) {
    puts("ok");
    return 0;
  }
  puts(leasehold_get_text(leasehold_get_field(event->value, "code")));
  const char *id_text = leasehold_get_text(leasehold_get_field(event->value, "transaction_id"));
  if (id_text == NULL || id_text[0] == '\0') {
    getchar();
    puts("no transaction_id");
    return 0;
  }
  uint64_t height = leasehold_get_integer(leasehold_get_field(event->value, "valid_until_height"));
  request = leasehold_build_map("transaction_id", leasehold_create_string(id_text), "valid_until_height",
                                leasehold_create_integer(height), NULL);
  getchar();

  event = leasehold_call(client, 0, "resolve_transaction", request, 60000);
  if (event->kind == LEASEHOLD_EVENT_KIND_ERROR) return 2;
  puts(leasehold_get_integer(leasehold_get_field(event->value, "height")) > 0 ? "receipt" : "no effect");
  leasehold_free_client(client);
  return 0;
}
