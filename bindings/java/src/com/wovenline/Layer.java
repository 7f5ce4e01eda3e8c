package com.wovenline;

/** Under congestion, layers are shed from VIDEO2 down. */
public enum Layer {
  AUDIO,
  VIDEO0,
  VIDEO1,
  VIDEO2
}
