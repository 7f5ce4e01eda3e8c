#include <iostream>
#include <memory>

#include "cli/command.h"
#include "runtime/gateway/gateway.h"
#include "runtime/support/files.h"

namespace wovenline {

void register_gateway_command(Command root) {
  struct Arguments {
    std::string ticket_file;
    std::string bind_ip;
    std::vector<std::string> send_addresses;
    std::vector<std::string> receive_addresses;
  };
  auto arguments = std::make_shared<Arguments>();
  Command command = root.add_subcommand("gateway", "Join a call on behalf of RTP tools such as ffmpeg");
  command.add_required_option("--ticket-file", arguments->ticket_file, "A file that holds this participant's ticket");
  command.add_option("--bind", arguments->bind_ip, "The local IP address used toward relays");
  command.add_option("--send", arguments->send_addresses,
                     "LAYER=IP:PORT: UDP datagrams that arrive here go to the other participant. LAYER is audio or "
                     "video0 to video2");
  command.add_option("--receive", arguments->receive_addresses,
                     "LAYER=IP:PORT: the other participant's datagrams of that layer are sent here");
  command.set_action([arguments] {
    const GatewayConfig config{read_trimmed_file(arguments->ticket_file), arguments->bind_ip,
                               parse_layer_addresses("--send", arguments->send_addresses),
                               parse_layer_addresses("--receive", arguments->receive_addresses)};
    std::cout << run_gateway(config) << '\n';
    return 0;
  });
}

}  // namespace wovenline
