#include "runtime/control/supervisor/control_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/input_error.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

class ControlConfigTest : public testing::Test {
 protected:
  ControlConfigTest() {
    save_key_file(directory_.get_path() / "mesh.keys", {{{.id = 1, .secret = {1}}}});
    write_token_file("0123456789abcdef\r\n", true);
  }

  void write_token_file(std::string_view text, bool is_private) {
    write_file_atomically(directory_.get_path() / "api.token", text, {.is_private = is_private});
  }

  ControlConfig load_with(const std::string& old_text, const std::string& new_text) {
    constexpr const char* kConfig = R"(name = "c0" # own
data_directory = "data"
mesh_key_file = "mesh.keys"
api_token_file = "api.token"
listen = "127.0.0.1:7401"
etcd = { client_listen = "127.0.0.1:7403", peer_listen = "127.0.0.1:7404" }
nodes = [{ name = "c1", url = "http://[::1]:7401", etcd_peer_url = "http://[::1]:7404" },
         { name = "c0", url = "http://127.0.0.1:7401", etcd_peer_url = "http://127.0.0.1:7404/" }]
)";
    write_file_atomically(directory_.get_path() / "control.toml", absl::StrReplaceAll(kConfig, {{old_text, new_text}}));
    return load_control_config(directory_.get_path() / "control.toml");
  }

  void expect_error(const std::string& old_text, const std::string& new_text, const std::string& cause) {
    EXPECT_THAT([&] { load_with(old_text, new_text); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)));
  }

  TemporaryDirectory directory_;
};

TEST_F(ControlConfigTest, SortsNodesAndNormalizesUrls) {
  const ControlConfig config = load_with("\n", "\r\n");
  EXPECT_EQ(config.nodes[0].etcd_peer_url, "http://127.0.0.1:7404");
  EXPECT_EQ(config.nodes[1].url, "http://[::1]:7401");
  EXPECT_THAT(config.api_tokens, testing::ElementsAre("0123456789abcdef"));
  EXPECT_EQ(config.data_directory, directory_.get_path() / "data");
}

TEST_F(ControlConfigTest, PlaintextOffLoopbackNeedsConsent) {
  expect_error("\nlisten = \"127.0.0.1", "\nlisten = \"0.0.0.0", "control.toml:5: key 'listen': is not on loopback");
  expect_error("http://[::1]:7404", "http://192.0.2.1:7404", "etcd_peer_url");
  expect_error("127.0.0.1:7403", "192.0.2.1:7403", "must be a loopback address");
  EXPECT_NO_THROW(load_with("\nlisten = \"127.0.0.1", "\nallow_plaintext = true\nlisten = \"0.0.0.0"));
}

TEST_F(ControlConfigTest, ErrorsNameTheirCause) {
  expect_error("\"c0\" # own", "\"c9\"", "is not the name of any of the [[nodes]]");
  expect_error("\"c1\"", "\"c0\"", "is the name of another node");
  expect_error("\"c1\"", "\"c,1\"", "letters, digits");
  expect_error("# own", "\nadmission.idle_timeout = 5", "admission.idle_timeout");
  write_token_file("short", true);
  expect_error("# own", "", "at least 16");
  write_token_file("0123456789abcdef", false);
  expect_error("# own", "", "api.token");
}

}  // namespace
}  // namespace wovenline
