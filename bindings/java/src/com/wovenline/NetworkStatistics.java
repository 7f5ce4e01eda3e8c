package com.wovenline;

/** See wovenline_network_statistics. */
public final class NetworkStatistics {
  public final long sentBytes;
  public final long receivedBytes;
  public final boolean isSelected;

  NetworkStatistics(long sentBytes, long receivedBytes, boolean isSelected) {
    this.sentBytes = sentBytes;
    this.receivedBytes = receivedBytes;
    this.isSelected = isSelected;
  }
}
