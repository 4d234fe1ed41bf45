// Delegates a record. After a line of input, calls the handle's `revoke` or `extend` with a timeout of 1 s.
// Prints the error's code, and keeps the client until its input ends.
// Usage: PROGRAM PROFILE revoke|extend
#include <leasehold.h>
#include <stdio.h>
#include <string.h>

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  LeaseholdClient *client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  const char *keys[] = {"board"};
  LeaseholdValue *request = leasehold_build_map("name", leasehold_create_string("match/1"), "keys",
                                                leasehold_create_strings(keys, 1), NULL);
  const LeaseholdEvent *event = leasehold_call(client, 0, "delegate", request, 20000);
  if (event->kind == LEASEHOLD_EVENT_KIND_ERROR) return 2;
  uint64_t handle = leasehold_get_integer(event->value);
  puts("delegated");
  fflush(stdout);
  getchar();

  LeaseholdValue *extension = NULL;
  if (strcmp(arguments[2], "extend") == 0) {
    extension = leasehold_build_map("duration_ms", leasehold_create_integer(7200000), NULL);
  }
  event = leasehold_call(client, handle, arguments[2], extension, 1000);
  if (event->kind != LEASEHOLD_EVENT_KIND_ERROR) return 2;
  puts(leasehold_get_text(leasehold_get_field(event->value, "code")));
  fflush(stdout);
  getchar();
  leasehold_free_client(client);
  return 0;
}
