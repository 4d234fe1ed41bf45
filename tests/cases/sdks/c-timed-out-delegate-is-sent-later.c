// Calls `delegate` with a fee, or a `write` that debits as much, with a timeout of 1 s. Prints the error's
// code and whether it has a `transaction_id`, and keeps the client until its input ends.
// Usage: PROGRAM PROFILE delegate|write
#include <leasehold.h>
#include <stdio.h>
#include <string.h>

static LeaseholdValue *create_arguments(const char *method) {
  if (strcmp(method, "write") == 0) {
    // The operation's kind, offset, value length and key length, its value and its key: add -10 to "wallet".
    static const uint8_t operation[] = {3, 0, 0, 0, 0, 8, 0, 0, 0, 6, 0, 0, 0, 246, 255, 255, 255,
                                        255, 255, 255, 255, 'w', 'a', 'l', 'l', 'e', 't'};
    return leasehold_build_map("transaction", leasehold_create_bytes(operation, sizeof operation), NULL);
  }
  const char *keys[] = {"pool"};
  LeaseholdValue *fees = leasehold_create_list();
  leasehold_append_item(fees, leasehold_build_map("source", leasehold_create_string("wallet"), "target",
                                                  leasehold_create_string("pool"), "amount",
                                                  leasehold_create_integer(10), NULL));
  return leasehold_build_map("name", leasehold_create_string("match/1"), "keys",
                             leasehold_create_strings(keys, 1), "fees", fees, NULL);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  LeaseholdClient *client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  const LeaseholdEvent *event = leasehold_call(client, 0, arguments[2], create_arguments(arguments[2]), 1000);
  if (event->kind != LEASEHOLD_EVENT_KIND_ERROR) return 2;
  printf("%s %s a transaction_id\n", leasehold_get_text(leasehold_get_field(event->value, "code")),
         leasehold_get_field(event->value, "transaction_id") ? "with" : "without");
  fflush(stdout);
  getchar();
  leasehold_free_client(client);
  return 0;
}
