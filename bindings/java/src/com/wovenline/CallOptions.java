package com.wovenline;

/** See wovenline_options. */
public final class CallOptions {
  /** The local address toward relays. Null lets the system choose. */
  public String bindIp;

  public boolean disableTls;
  public CallListener.LogLevel logLevel = CallListener.LogLevel.INFO;
}
