#include <iostream>
#include <memory>

#include "cli/command.h"
#include "common/input_error.h"
#include "runtime/gateway/gateway.h"
#include "runtime/support/files.h"

namespace wovenline {

void register_gateway_command(Command root) {
  struct Arguments {
    std::string ticket_file;
    std::string bind_ip;
    std::string metered_bind_ip;
    std::vector<std::string> send_addresses;
    std::vector<std::string> receive_addresses;
    std::string webrtc_address;
    std::string audio_payload_types;
    bool uses_system_clock = false;
  };
  auto arguments = std::make_shared<Arguments>();
  Command command =
      root.add_subcommand("gateway", "Join a call on behalf of RTP tools such as ffmpeg, or of a browser");
  command.add_required_option("--ticket-file", arguments->ticket_file, "A file that holds this participant's ticket");
  command.add_option("--bind", arguments->bind_ip, "The local IP address used toward relays");
  command.add_option("--bind-metered", arguments->metered_bind_ip,
                     "The local IP address of a second network, which carries media only while the first cannot");
  command.add_option("--send", arguments->send_addresses,
                     "LAYER=IP:PORT: UDP datagrams that arrive here go to the other participant. LAYER is audio or "
                     "video0 to video2");
  command.add_option("--receive", arguments->receive_addresses,
                     "LAYER=IP:PORT: the other participant's datagrams of that layer are sent here");
  command.add_option(
      "--webrtc", arguments->webrtc_address,
      "IP:PORT: in place of --send and --receive, carry the WebRTC bundle that has this remote candidate");
  command.add_option("--audio-payload-types", arguments->audio_payload_types,
                     "With --webrtc, the RTP payload types of audio, such as 111,63. Video travels as video0");
  command.add_flag("--system-clock", arguments->uses_system_clock,
                   "Trust this host's clock within the error bound that its kernel reports. It saves deadline on a "
                   "long access link");
  command.set_action([arguments] {
    GatewayConfig config{read_trimmed_file(arguments->ticket_file), arguments->bind_ip,
                         parse_layer_addresses("--send", arguments->send_addresses),
                         parse_layer_addresses("--receive", arguments->receive_addresses)};
    config.uses_system_clock = arguments->uses_system_clock;
    config.metered_bind_ip = arguments->metered_bind_ip;
    if (!config.metered_bind_ip.empty() && !IpAddress::parse_text(config.metered_bind_ip))
      throw InputError("--bind-metered " + config.metered_bind_ip + " is not an IPv4 or IPv6 address");
    if (arguments->webrtc_address.empty() != arguments->audio_payload_types.empty()) {
      throw InputError("--webrtc and --audio-payload-types must be given together");
    }
    if (!arguments->webrtc_address.empty()) {
      if (!arguments->send_addresses.empty() || !arguments->receive_addresses.empty()) {
        throw InputError("--webrtc cannot be combined with --send or --receive");
      }
      config.webrtc_address = parse_option_address("--webrtc " + arguments->webrtc_address, arguments->webrtc_address);
      if (config.webrtc_address->ip.is_unspecified()) {
        throw InputError("--webrtc needs a specific IP address, because ICE checks the source of each reply");
      }
      config.audio_payload_types = parse_payload_types(arguments->audio_payload_types);
    }
    std::cout << run_gateway(config) << '\n';
    return 0;
  });
}

}  // namespace wovenline
