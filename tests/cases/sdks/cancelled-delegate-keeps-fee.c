// Starts three calls of `delegate` with a fee, and receives no handle: "c/timeout" times out, "c/release" is
// released while it is pending, and "c/unpolled" once it has succeeded. Prints a line, and keeps the client until
// its input ends. Usage: PROGRAM PROFILE
#include <leasehold.h>
#include <stdio.h>
#include <unistd.h>

static LeaseholdValue *create_arguments(const char *name) {
  LeaseholdValue *fees = leasehold_create_list();
  leasehold_append_item(fees, leasehold_build_map("source", leasehold_create_string("wallet"), "target",
                                                  leasehold_create_string(name), "amount",
                                                  leasehold_create_integer(10), NULL));
  return leasehold_build_map("name", leasehold_create_string(name), "keys", leasehold_create_strings(&name, 1),
                             "fees", fees, "standby", leasehold_create_boolean(true), NULL);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) return 2;
  LeaseholdClient *client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  // This call returns just after a block, so the next one times out before the following block.
  LeaseholdValue *first = leasehold_build_map("name", leasehold_create_string("c/first"), "keys",
                                              leasehold_create_strings((const char *[]){"c/first"}, 1), NULL);
  if (leasehold_call(client, 0, "delegate", first, 20000)->kind == LEASEHOLD_EVENT_KIND_ERROR) return 2;
  if (leasehold_call(client, 0, "delegate", create_arguments("c/timeout"), 100)->kind != LEASEHOLD_EVENT_KIND_ERROR) return 2;
  leasehold_release(client, leasehold_start_call(client, 0, "delegate", create_arguments("c/release")));
  uint64_t unpolled = leasehold_start_call(client, 0, "delegate", create_arguments("c/unpolled"));
  sleep(2);
  leasehold_release(client, unpolled);
  puts("cancelled");
  fflush(stdout);
  getchar();
  leasehold_free_client(client);
  return leasehold_wait_for_freed_clients(90000) ? 0 : 2;
}
