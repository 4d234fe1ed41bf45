// Calls `delegate` with a timeout of 20 s, prints the error's code, and keeps the client until its input ends.
// Usage: PROGRAM PROFILE
#include <leasehold.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  LeaseholdClient *client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(arguments[1]), NULL));
  if (leasehold_call(client, 0, "get_height", NULL, 20000)->kind == LEASEHOLD_EVENT_KIND_ERROR) return 2;
  puts("connected");
  getchar();

  const char *keys[] = {"board"};
  LeaseholdValue *request = leasehold_build_map("name", leasehold_create_string("match/1"), "keys",
                                                leasehold_create_strings(keys, 1), NULL);
  const LeaseholdEvent *event = leasehold_call(client, 0, "delegate", request, 20000);
  if (event->kind != LEASEHOLD_EVENT_KIND_ERROR) return 2;
  puts(leasehold_get_text(leasehold_get_field(event->value, "code")));
  getchar();
  leasehold_free_client(client);
  return 0;
}
