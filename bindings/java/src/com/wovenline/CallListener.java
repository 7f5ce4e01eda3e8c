package com.wovenline;

/**
 * The callbacks of wovenline_options. They run on the call's thread, possibly before the Call's constructor returns,
 * and may use or close the call. An exception goes to the thread's uncaught exception handler.
 */
public interface CallListener {
  /** See wovenline_message_outcome. */
  enum MessageOutcome {
    DELIVERED,
    NOT_DELIVERED,
    UNKNOWN
  }

  enum LogLevel {
    ERROR,
    WARNING,
    INFO,
    DEBUG
  }

  /** On Android, sendTimeUs is on the clock of SystemClock.elapsedRealtimeNanos. */
  default void onPacket(Call call, Layer layer, byte[] payload, int sequenceNumber, long sendTimeUs) {}

  default void onStatusChange(Call call, State state) {}

  default void onTargetChange(Call call, State state) {}

  default void onKeyFrameRequest(Call call, Layer layer) {}

  /** Without an override, the sender gets NOT_DELIVERED. While the heap has no room for a message, it waits. */
  default void onMessage(Call call, byte[] message) {}

  default void onMessageResult(Call call, long messageId, MessageOutcome outcome) {}

  default void onLog(Call call, LogLevel level, String message) {}

  /** Sees each new socket before it sends. It runs on any thread, and must neither use the call nor close fd. */
  default void configureSocket(int fd, String bindIp) {}
}
