package keystone.directory.client;

import keystone.wire.directory.Outliers;

/** Hears of each version's outliers before a session hands that version to anyone (R11). */
public interface OutlierListener {
  void committed(Outliers outliers);

  /** The directory no longer knows all those since the session's last version. */
  void missedSome();
}
