// `status`, `links`, `routes`, `call` and `policy`.
#include <iostream>
#include <memory>

#include "cli/command.h"
#include "common/input_error.h"
#include "runtime/operator/call_view.h"
#include "runtime/operator/mesh_views.h"
#include "runtime/operator/policy_view.h"

namespace wovenline {
namespace {

using nlohmann::json;

constexpr const char* kDefaultConfigFile = "/etc/wovenline/operator.toml";

struct ViewArguments {
  std::optional<std::string> config_file;
  std::optional<std::string> state_directory;
  bool prints_json = false;
  ViewFilter filter;
  std::string call_id;
  std::vector<std::string> record_paths;
  // The target of a policy rule, and its price.
  std::string target_kind;
  std::vector<std::string> target_names;
  uint32_t price = 0;
};

using ViewFetcher = std::function<json(ControlClient&, const ViewArguments&)>;

json load_view(const ViewArguments& arguments, const ViewFetcher& fetch_view) {
  if (std::ranges::count(std::array{arguments.config_file.has_value(), arguments.state_directory.has_value(),
                                    !arguments.record_paths.empty()},
                         true) > 1)
    throw InputError("--config, --state-dir and --records exclude each other");
  if (!arguments.record_paths.empty()) return read_call_view(arguments.record_paths, arguments.call_id);
  const std::string config_file = arguments.config_file.value_or(kDefaultConfigFile);
  if (!arguments.state_directory && !std::filesystem::exists(config_file)) {
    throw InputError(config_file +
                     " does not exist; pass --config with the operator.toml that `init` wrote, or --state-dir");
  }
  ControlClient client(arguments.state_directory ? load_lab_operator_config(*arguments.state_directory)
                                                 : load_operator_config(config_file));
  return fetch_view(client, arguments);
}

// The command exits with status 1 if its view lists problems.
std::shared_ptr<ViewArguments> register_view(Command& command, const ViewFetcher& fetch_view,
                                             void (*print_view)(std::ostream&, const json&)) {
  auto arguments = std::make_shared<ViewArguments>();
  command.add_option("--config", arguments->config_file,
                     std::string("The operator.toml that `init` wrote (default ") + kDefaultConfigFile + ")");
  command.add_option("--state-dir", arguments->state_directory,
                     "Instead of --config: the directory of a cluster from `up`");
  command.add_flag("--json", arguments->prints_json, "Print JSON instead of tables");
  command.set_action([arguments, fetch_view, print_view] {
    const json view = load_view(*arguments, fetch_view);
    if (arguments->prints_json) {
      std::cout << view.dump(2) << '\n';
    } else {
      print_view(std::cout, view);
    }
    return view.value("problems", json()).empty() ? 0 : 1;
  });
  return arguments;
}

void register_filtered_view(Command command, json (*fetch_view)(ControlClient&, const ViewFilter&),
                            void (*print_view)(std::ostream&, const json&)) {
  const auto arguments = register_view(
      command,
      [fetch_view](ControlClient& client, const ViewArguments& given) { return fetch_view(client, given.filter); },
      print_view);
  command.add_option("name", arguments->filter.name, "Show only what involves this region or relay");
  command.add_flag("--relays", arguments->filter.by_relay, "Show relays instead of regions");
}

// An empty kind is read from the command line.
void register_policy_change(Command command, const std::string& kind, const std::string& key,
                            std::optional<bool> flag) {
  const auto arguments = register_view(
      command,
      [key, flag](ControlClient& client, const ViewArguments& given) {
        return change_policy_rule(client, given.target_kind, given.target_names,
                                  {{key, flag ? json(*flag) : json(given.price)}});
      },
      print_policy_view);
  arguments->target_kind = kind;
  if (kind.empty()) command.add_required_option("kind", arguments->target_kind, "relay, region or link");
  if (!flag) command.add_required_option("price", arguments->price, "An integer; a link without a rule costs 100");
  command.add_required_option("names", arguments->target_names, "A relay, a region, or the two regions of a link");
}

void register_policy_commands(Command policy) {
  register_view(
      policy, [](ControlClient& client, const ViewArguments&) { return client.fetch_json("/v1/policy"); },
      print_policy_view);
  register_policy_change(policy.add_subcommand("drain", "Move calls off a relay, a region or a link"), "", "drain",
                         true);
  register_policy_change(policy.add_subcommand("undrain", "End such a drain"), "", "drain", false);
  register_policy_change(policy.add_subcommand("deny-transit", "Keep the calls of other regions out of a region"),
                         "region", "transit", false);
  register_policy_change(policy.add_subcommand("allow-transit", "Undo deny-transit"), "region", "transit", true);
  register_policy_change(policy.add_subcommand("price", "Set the price of the link between two regions"), "link",
                         "price", std::nullopt);
}

}  // namespace

void register_inspection_command(Command root) {
  Command status = root.add_subcommand("status", "Show the control nodes, the regions and what needs attention");
  register_view(
      status, [](ControlClient& client, const ViewArguments&) { return fetch_status_view(client); }, print_status_view);
  register_filtered_view(root.add_subcommand("links", "Show delay, loss, load and shedding of each link"),
                         fetch_links_view, print_links_view);
  register_filtered_view(root.add_subcommand("routes", "Show the paths that carry flows"), fetch_routes_view,
                         print_routes_view);
  register_policy_commands(root.add_subcommand("policy", "Show or change the traffic policy"));
  Command call = root.add_subcommand("call", "Show a live or ended call: its paths, its quality and what degraded it");
  const auto arguments = register_view(
      call, [](ControlClient& client, const ViewArguments& given) { return fetch_call_view(client, given.call_id); },
      print_call_view);
  call.add_required_option("id", arguments->call_id, "The call_id of the control API");
  call.add_option("--records", arguments->record_paths,
                  "Instead of asking the control nodes, read this file of call records, or the *.jsonl files of this "
                  "directory; repeats");
}

}  // namespace wovenline
