// Frees a connected client in a forked child, and prints "freed", or "blocked" after 10 s.
// Usage: PROGRAM PROFILE inherited|own
#include <leasehold.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static LeaseholdClient *connect_client(const char *profile) {
  LeaseholdClient *client = leasehold_create_client(leasehold_build_map("profile", leasehold_create_string(profile), NULL));
  if (!client || leasehold_call(client, 0, "get_height", NULL, 30000)->kind != LEASEHOLD_EVENT_KIND_RESULT) _exit(2);
  return client;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) return 2;
  LeaseholdClient *client = connect_client(arguments[1]);
  if (fork() == 0) {
    if (strcmp(arguments[2], "own") == 0) client = connect_client(arguments[1]);
    alarm(10);
    leasehold_free_client(client);
    _exit(0);
  }
  int status;
  if (wait(&status) < 0 || (WIFEXITED(status) && status != 0)) return 2;
  fputs(status == 0 ? "freed" : WTERMSIG(status) == SIGALRM ? "blocked" : "crashed", stdout);
  return 0;
}
