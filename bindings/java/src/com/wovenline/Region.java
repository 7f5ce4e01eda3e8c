package com.wovenline;

import java.nio.charset.StandardCharsets;

/** A result of {@link Call#measureRegions}. */
public final class Region {
  public final String name;
  public final long roundTripUs;

  Region(byte[] name, long roundTripUs) {
    this.name = new String(name, StandardCharsets.UTF_8);
    this.roundTripUs = roundTripUs;
  }
}
