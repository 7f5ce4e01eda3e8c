// The history checker accepts what the model allows and rejects each kind of anomaly.
#include "control_support/linearizability.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

RecordedOperation make_operation(CallMethod method, int start_time, int end_time, int status, uint64_t reply_hash = 1,
                                 int body_number = 0) {
  return {method,
          body_number,
          Instant{Duration{start_time}},
          Instant{Duration{end_time}},
          static_cast<CallOutcome>(status),
          reply_hash};
}

constexpr CallMethod kPut = CallMethod::kPut;
constexpr CallMethod kGet = CallMethod::kGet;
constexpr CallMethod kDelete = CallMethod::kDelete;

TEST(LinearizabilityTest, AcceptsOverlapsAndUndecidedWritesThatLandLateOrNever) {
  EXPECT_TRUE(is_linearizable(
      {make_operation(kPut, 0, 9, 201), make_operation(kGet, 1, 2, 404), make_operation(kGet, 3, 4, 200)}));
  EXPECT_TRUE(is_linearizable(
      {make_operation(kPut, 0, 1, 503), make_operation(kGet, 2, 3, 404), make_operation(kGet, 4, 5, 200, 7)}));
  EXPECT_TRUE(is_linearizable(
      {make_operation(kPut, 0, 1, 201), make_operation(kDelete, 2, 3, 503), make_operation(kPut, 4, 5, 409, 1, 1)}));
}

TEST(LinearizabilityTest, RejectsLostStaleRepeatedAndResurrectedAdmissions) {
  const RecordedOperation created = make_operation(kPut, 0, 1, 201);
  const RecordedOperation deleted = make_operation(kDelete, 2, 3, 204);
  EXPECT_FALSE(is_linearizable({created, make_operation(kGet, 2, 3, 404)}));
  EXPECT_FALSE(is_linearizable({created, make_operation(kGet, 2, 3, 200, 2)}));
  EXPECT_FALSE(is_linearizable({created, make_operation(kPut, 2, 3, 201, 2)}));
  EXPECT_FALSE(is_linearizable({created, make_operation(kPut, 2, 3, 409)}));
  EXPECT_FALSE(is_linearizable({created, deleted, make_operation(kGet, 4, 5, 200)}));
  EXPECT_FALSE(is_linearizable({created, deleted, make_operation(kPut, 4, 5, 201)}));
  EXPECT_FALSE(is_linearizable({created, deleted, make_operation(kPut, 4, 5, 503), make_operation(kGet, 6, 7, 200)}));
  EXPECT_FALSE(is_linearizable({make_operation(kGet, 0, 1, 200), make_operation(kPut, 2, 3, 503)}));
}

}  // namespace
}  // namespace wovenline
