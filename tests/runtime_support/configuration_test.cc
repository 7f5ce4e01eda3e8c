#include <gmock/gmock.h>
#include <sys/stat.h>

#include "common/input_error.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"
#include "runtime/support/metrics.h"
#include "runtime/support/toml_table.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

using testing::HasSubstr;

auto throws_input_error(const std::string& text) { return testing::ThrowsMessage<InputError>(HasSubstr(text)); }

TomlTable parse_toml(std::string_view text) { return TomlTable::parse_text(text, "directory/a.toml"); }

TEST(TomlTable, NamesFileLineAndKeyOfAnUnknownNestedKey) {
  const TomlTable root = parse_toml("[[seeds]]\nid = 1\n[[seeds]]\nid = 2\nnmae = 'x'\n");
  for (const TomlTable& seed : root.get_tables("seeds")) seed.get_integer("id", 1, 2);
  EXPECT_THAT([&] { root.reject_unknown_keys(); }, throws_input_error("a.toml:5: key 'seeds.nmae': unknown key"));
}

TEST(TomlTable, NamesTheLineOfAMisspeltRequiredKey) {
  for (const std::string key : {"regoin", "regon", "regions", "Region"}) {
    EXPECT_THAT([&] { parse_toml("id = 1\n" + key + " = 'a'\n").get_string("region"); },
                throws_input_error(":2: key '" + key + "': may be a misspelling of 'region', which is required"));
  }
  EXPECT_THAT([&] { parse_toml("id = 1\n").get_string("ip"); }, throws_input_error("key 'ip': is required"));
}

TEST(TomlTable, NamesTheLineOfAMisspeltShortKeyOrList) {
  EXPECT_THAT([&] { parse_toml("id = 1\npi = 'a'\n").get_string("ip"); }, throws_input_error(":2: key 'pi': may be"));
  EXPECT_THAT([&] { parse_toml("id = 1\nlistne = []\n").reject_value("listen", "needs an address"); },
              throws_input_error(":2: key 'listne': may be a misspelling of 'listen', which needs an address"));
}

TEST(TomlTable, RefusesWrongTypesRangesAndMissingKeys) {
  const TomlTable root = parse_toml("count = 9\nratio = nan\nflag = 1\naddress = 'host:1'\n");
  EXPECT_THAT([&] { root.get_integer("count", 1, 8); }, throws_input_error(":1: key 'count': must be from 1 to 8"));
  EXPECT_THAT([&] { root.get_number("ratio", 0, 1); }, throws_input_error(":2: key 'ratio'"));
  EXPECT_THAT([&] { root.get_boolean("flag"); }, throws_input_error("must be true or false"));
  EXPECT_THAT([&] { root.get_address("address"); }, throws_input_error("'host:1' is not of the form"));
  EXPECT_THAT([&] { root.get_string("name"); }, throws_input_error("key 'name': is required"));
  EXPECT_EQ(root.get_number("count", 0, 10), 9);
  EXPECT_EQ(root.get_integer("absent", 1, 8, 3), 3);
}

TEST(TomlTable, NamesTheFixForAnUnquotedString) {
  for (const std::string value : {"berlin", "fra-0", "tokyo", "nyc", "iad", "“a”"}) {
    EXPECT_THAT([&] { parse_toml("name = " + value + "\n"); }, throws_input_error("must be in ASCII quotes")) << value;
  }
}

TEST(TomlTable, NamesTheFixForATableInPlaceOfAListOfTables) {
  EXPECT_THAT([] { parse_toml("[calls]\n").get_tables("calls"); }, throws_input_error("start each with [[calls]]"));
}

TEST(TomlTable, ReadsByteOrderMarkAndCrlfLikeACleanFile) {
  const TomlTable root = parse_toml(
      "\xef\xbb\xbf"
      "file = 'keys'\r\nother = '/etc/keys'\r\n");
  EXPECT_EQ(root.get_path("file"), "directory/keys");
  EXPECT_EQ(root.get_path("other"), "/etc/keys");
}

TEST(TomlTable, RefusesDeepNestingWithoutOverflowingTheStack) {
  std::string dotted_key = "a";
  for (int depth = 0; depth < 200'000; ++depth) dotted_key += ".a";
  EXPECT_THROW(parse_toml(dotted_key + " = 1"), InputError);
  EXPECT_THROW(parse_toml("a = " + std::string(200'000, '[')), InputError);
}

TEST(Files, RefuseOversizedAndMissingInput) {
  const TemporaryDirectory directory;
  const auto path = directory.write_file("ticket", "\xef\xbb\xbf abc\r\n");
  EXPECT_EQ(read_trimmed_file(path), "abc");
  EXPECT_THAT([&] { read_file(path, 4); }, throws_input_error("limit of 4 bytes"));
  EXPECT_THAT([&] { read_file(directory.get_path()); }, throws_input_error("Is a directory"));
  EXPECT_THAT([&] { read_file(directory.get_path() / "absent"); }, throws_input_error("No such file"));
}

TEST(Files, FailedAtomicWriteLeavesNoTemporaryFile) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path() / "target");
  EXPECT_THROW(write_file_atomically(directory.get_path() / "target", "text"), std::system_error);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
}

TEST(Files, AtomicWriteByRootKeepsTheOwner) {
  constexpr uid_t kOtherId = 1;
  const TemporaryDirectory directory;
  const auto path = directory.write_file("file", "old");
  if (geteuid() != 0 || chown(path.c_str(), kOtherId, kOtherId) != 0) GTEST_SKIP() << "chown needs root";
  write_file_atomically(path, "new", {.is_private = true});
  struct stat status {};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_EQ(status.st_uid, kOtherId);
  EXPECT_EQ(read_file(path), "new");
}

TEST(KeyFile, KeepsTheActiveKeyFirstAndIsPrivate) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "mesh.keys";
  SeededEntropy entropy(1);
  const MeshKeys keys{{generate_mesh_key(7, entropy), generate_mesh_key(3, entropy)}};
  save_key_file(path, keys);
  const MeshKeys loaded = load_key_file(path);
  EXPECT_EQ(loaded.get_active_key().id, 7);
  EXPECT_EQ(loaded.get_active_key().secret, keys.keys[0].secret);
  EXPECT_EQ(loaded.find_key(3)->secret, keys.keys[1].secret);

  std::filesystem::permissions(path, std::filesystem::perms::group_read, std::filesystem::perm_options::add);
  EXPECT_THAT([&] { load_key_file(path); }, throws_input_error("chmod 600"));
}

TEST(KeyFile, RootMayProvideItReadOnlyToAGroupButNotToOthers) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create a file that root owns";
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "mesh.keys";
  SystemEntropy entropy;
  save_key_file(path, {{generate_mesh_key(7, entropy)}});
  std::filesystem::permissions(path, std::filesystem::perms{0440});
  save_key_file(path, load_key_file(path));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0440});
  for (const unsigned mode : {0444, 0460}) {
    std::filesystem::permissions(path, std::filesystem::perms{mode});
    EXPECT_THAT([&] { load_key_file(path); }, throws_input_error("440 if root owns it"));
  }
  std::filesystem::permissions(path, std::filesystem::perms{0440});
  ASSERT_EQ(chown(path.c_str(), 1, 1), 0);
  EXPECT_THAT([&] { load_key_file(path); }, throws_input_error("chmod 600"));
}

TEST(KeyFile, NoErrorQuotesAMisplacedSecret) {
  const TemporaryDirectory directory;
  const std::string secret(64, '7');
  const std::string valid_line = "secret = '" + secret + "'\n";
  for (const std::string& line : {"secret = 0x" + secret, "secret = " + secret, valid_line + secret + " = 1"}) {
    const auto path = directory.write_file("keys", "version = 1\nactive_key = 1\n[[keys]]\nid = 1\n" + line);
    EXPECT_THAT([&] { load_key_file(path); },
                testing::ThrowsMessage<InputError>(
                    testing::AllOf(testing::ContainsRegex("keys:[56]: "), testing::Not(HasSubstr("77777777")))));
  }
}

TEST(KeyFile, RefusesBadEntriesWithoutPrintingTheSecret) {
  const TemporaryDirectory directory;
  const auto load_text = [&](const std::string& entries) {
    return [&, entries] { load_key_file(directory.write_file("keys", "version = 1\nactive_key = 1\n" + entries)); };
  };
  const std::string entry = "[[keys]]\nid = 1\nsecret = '" + std::string(64, 'a') + "'\n";
  EXPECT_THAT(load_text(""), throws_input_error("key 'active_key'"));
  EXPECT_THAT(load_text(entry + entry), throws_input_error("is used by another key"));
  EXPECT_THAT(load_text("[[keys]]\nid = 1\nsecret = 'abcdef'\n"),
              testing::ThrowsMessage<InputError>(
                  testing::AllOf(HasSubstr("64 hexadecimal"), testing::Not(HasSubstr("abcdef")))));
}

TEST(MetricsPage, GroupsSamplesAndEscapesLabels) {
  MetricsPage page;
  page.add_gauge("load", "Load.", 1, {{"name", "a\"\nb"}});
  page.add_counter("packets_total", "Packets.", 5);
  page.add_gauge("load", "Load.", 2, {{"name", "c"}});
  EXPECT_THAT(page.render_text(), HasSubstr("wovenline_load{name=\"a\\\"\\nb\"} 1\nwovenline_load{name=\"c\"} 2\n"));
}

}  // namespace
}  // namespace wovenline
