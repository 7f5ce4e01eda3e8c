/* Usage: echo TICKET_FILE SECONDS [BIND_IP]
 * Sends every packet back to the other participant, from the application's own event loop.
 * Build: cc echo.c $(pkg-config --cflags --libs wovenline) */
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <wovenline/wovenline.h>

static void echo_packet(void* user_data, const wovenline_packet* packet) {
  wovenline_send_packet(*(wovenline_call**)user_data, packet->layer, packet->data, packet->size);
}

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    fputs("usage: echo TICKET_FILE SECONDS [BIND_IP]\n", stderr);
    return 2;
  }
  /* A ticket is a secret, so it does not belong on the command line, which other users can read. */
  static char ticket[65536];
  FILE* ticket_file = fopen(arguments[1], "r");
  if (ticket_file == NULL) {
    perror(arguments[1]);
    return 2;
  }
  ticket[fread(ticket, 1, sizeof ticket - 1, ticket_file)] = '\0';
  fclose(ticket_file);

  wovenline_call* call = NULL;
  const wovenline_options options = {.struct_size = sizeof options,
                                     .ticket = ticket,
                                     .bind_ip = arguments[3],
                                     .use_application_loop = 1,
                                     .user_data = &call,
                                     .on_packet = echo_packet};
  if (wovenline_open_call(&options, &call) != WOVENLINE_OK) {
    fprintf(stderr, "error: %s\n", wovenline_get_last_error());
    return 1;
  }
  for (const time_t end_time = time(NULL) + atoi(arguments[2]); time(NULL) <= end_time;) {
    struct pollfd entry = {.fd = wovenline_get_fd(call), .events = POLLIN};
    poll(&entry, 1, (int)((wovenline_get_timeout_us(call) + 999) / 1000));
    wovenline_process_io(call);
  }
  wovenline_close_call(call, NULL);
  return 0;
}
