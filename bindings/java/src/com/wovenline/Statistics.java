package com.wovenline;

/** See wovenline_statistics. Arrays are indexed by Layer.ordinal(). */
public final class Statistics {
  public long durationUs;
  public long[] offeredPackets;
  public long[] sentPackets;
  public long[] expectedPackets;
  public long[] deliveredPackets;
  public long[] estimatedPackets;
  public long latePackets;
  public long duplicatePackets;
  public long invalidDatagrams;
  public long localDrops;
  public double audioOnTimeFraction;
  public long longestAudioGapUs;
  public long failoverCount;
  public long primaryRelayId;
  public boolean usesTls;
  public long accessRoundTripUs;
  public double accessLossFraction;
  public long clockUncertaintyUs;
  public long audioTargetKbitS;

  Statistics() {}
}
