package com.wovenline;

/** See wovenline_state. */
public final class State {
  public enum Status {
    CONNECTING,
    CONNECTED,
    DEGRADED,
    UNREACHABLE
  }

  /** See wovenline_reason. OTHER stands for a reason that a newer library has added. */
  public enum Reason {
    NONE,
    RECEIVE_LOSS,
    SEND_LOSS,
    CONGESTION,
    NO_RELAY,
    NO_ROUTE,
    PEER_SILENT,
    TICKET_EXPIRED,
    CALL_ENDED,
    PATH_TOO_SLOW,
    REPLACED,
    CLOCK_UNCERTAIN,
    OTHER
  }

  public final Status status;
  public final Reason reason;
  /** The total rate that the encoders should produce. */
  public final int targetKbitS;
  /** Bit (1 &lt;&lt; layer.ordinal()) is set for each layer that the mesh carries. */
  public final int activeLayerMask;

  State(int status, int reason, int targetKbitS, int activeLayerMask) {
    this.status = Status.values()[status];
    this.reason = Reason.values()[Math.min(reason, Reason.OTHER.ordinal())];
    this.targetKbitS = targetKbitS;
    this.activeLayerMask = activeLayerMask;
  }

  public boolean isLayerActive(Layer layer) {
    return (activeLayerMask & 1 << layer.ordinal()) != 0;
  }
}
