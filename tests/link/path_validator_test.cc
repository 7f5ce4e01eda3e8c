#include "link/validation/path_validator.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr ValidationTimeouts kTimeouts{
    .evidence_lifetime = 1s, .failure_timeout = 500ms, .min_backoff = 2s, .max_backoff = 8s};

class PathValidatorTest : public testing::Test {
 protected:
  PathState advance_time(Duration duration) {
    now_ += duration;
    validator_.advance_time(now_);
    return validator_.get_state();
  }

  Instant now_{100s};
  PathValidator validator_{kTimeouts};
};

TEST_F(PathValidatorTest, UnansweredProbesFailThePathUntilItsBackoffEnds) {
  EXPECT_TRUE(validator_.poll_probe(now_, 100ms));
  EXPECT_FALSE(validator_.poll_probe(now_ + 99ms, 100ms));
  EXPECT_EQ(advance_time(499ms), PathState::kProbing);
  EXPECT_TRUE(validator_.poll_probe(now_, 100ms));
  EXPECT_EQ(advance_time(1ms), PathState::kFailed);
  EXPECT_EQ(advance_time(1999ms), PathState::kFailed);
  EXPECT_EQ(advance_time(1ms), PathState::kIdle);
}

TEST_F(PathValidatorTest, EvidenceExpiresWithoutABackoff) {
  validator_.record_delivery(now_, {.delay = 30ms});
  EXPECT_EQ(advance_time(1s), PathState::kValid);
  EXPECT_EQ(validator_.get_estimate().delay, 30ms);
  EXPECT_EQ(advance_time(1ms), PathState::kIdle);
  EXPECT_EQ(validator_.get_backoff(), 0s);
}

TEST_F(PathValidatorTest, RepeatedDoubtDoesNotPostponeTheFailure) {
  validator_.record_delivery(now_);
  validator_.record_doubt(now_);
  EXPECT_EQ(advance_time(300ms), PathState::kSuspect);
  validator_.record_doubt(now_);
  EXPECT_EQ(advance_time(200ms), PathState::kFailed);
}

TEST_F(PathValidatorTest, DeliveryValidatesAFailedPathButKeepsItsBackoff) {
  validator_.record_failure(now_);
  validator_.record_delivery(now_);
  EXPECT_TRUE(validator_.is_valid());
  EXPECT_EQ(validator_.get_retry_time(), now_ + 2s);
}

TEST_F(PathValidatorTest, EachFailedTrialDoublesTheBackoffOnce) {
  for (const Duration expected_backoff : {2s, 4s, 8s, 8s}) {
    validator_.record_failure(now_);
    validator_.record_failure(now_ + 1s);
    EXPECT_EQ(validator_.get_retry_time(), now_ + expected_backoff);
    advance_time(expected_backoff);
  }
  advance_time(9s);
  validator_.record_failure(now_);
  EXPECT_EQ(validator_.get_backoff(), 2s);
}

TEST_F(PathValidatorTest, OwnerWithoutAValidPathShortensTheBackoff) {
  validator_.record_failure(now_);
  validator_.limit_backoff(300ms);
  EXPECT_EQ(advance_time(299ms), PathState::kFailed);
  EXPECT_EQ(advance_time(1ms), PathState::kIdle);
}

}  // namespace
}  // namespace wovenline
