package keystone.store.tier;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.store.manifest.SegmentRef;
import org.jspecify.annotations.Nullable;

/**
 * A node's handles on objects, one for each name, and who uses them. Thread-safe. Its lock also
 * guards the handles' state. Readers never take it, but the node's core loop does, so a round holds
 * it for one object at a time.
 */
final class ObjectTable {
  /** An object that was warmed but never installed is forgotten after this many rounds. */
  private static final int UNUSED_ROUNDS = 60;

  private static final int HURRIED_ROUNDS = 10;

  private final Map<String, StoredObject> byName = new HashMap<>();
  private final List<StoredObject> oldestFirst = new ArrayList<>();
  private int objectsMade;

  // Kept current between rounds by estimates, and counted afresh in each.
  private long storedBytes;
  private boolean hasWindow;

  /** The handle with a name, made if there is none yet. */
  synchronized StoredObject get(String name, Supplier<StoredObject> maker) {
    StoredObject object = byName.get(name);
    if (object == null) {
      object = maker.get();
      object.number = ++objectsMade;
      byName.put(name, object);
      oldestFirst.add(object);
      storedBytes += object.wholeBytes();
      hasWindow |= object.age() == SegmentRef.Age.RECENT;
    }
    object.idleRounds = 0;
    return object;
  }

  synchronized @Nullable StoredObject find(String name) {
    return byName.get(name);
  }

  synchronized List<StoredObject> all() {
    return new ArrayList<>(oldestFirst);
  }

  synchronized long storedBytes() {
    return storedBytes;
  }

  synchronized boolean hasWindow() {
    return hasWindow;
  }

  synchronized void setHasWindow(boolean has) {
    hasWindow = has;
  }

  synchronized void retain(StoredObject object, boolean forPin) {
    object.pins += forPin ? 1 : 0;
    object.users++;
  }

  synchronized void release(StoredObject object, boolean forPin) {
    object.pins -= forPin ? 1 : 0;
    if (--object.users == 0) {
      // It lingers for a round, for a partition that is being rebuilt from the same manifest.
      object.idleRounds = UNUSED_ROUNDS - 1;
    }
  }

  /**
   * Forgets the objects that have been unused for long enough, and returns the others. Any that are
   * added meanwhile wait for the next round.
   */
  List<StoredObject> endRound(Consumer<StoredObject> onDropped) {
    List<StoredObject> stock;
    long stockBytes;
    synchronized (this) {
      stock = all();
      stockBytes = storedBytes;
    }
    List<StoredObject> live = new ArrayList<>(stock.size());
    long liveBytes = 0;
    for (StoredObject object : stock) {
      synchronized (this) {
        if (object.users > 0 || ++object.idleRounds <= UNUSED_ROUNDS) {
          object.replaced = isReplaced(object);
          liveBytes += object.wholeBytes();
          live.add(object);
        } else {
          object.dropped = true;
          byName.remove(object.name());
          onDropped.accept(object);
        }
      }
    }
    synchronized (this) {
      oldestFirst.subList(0, stock.size()).clear();
      oldestFirst.addAll(0, live);
      storedBytes += liveBytes - stockBytes;
    }
    return live;
  }

  void oneByOne(Iterable<StoredObject> some, Consumer<StoredObject> action) {
    for (StoredObject object : some) {
      synchronized (this) {
        action.accept(object);
      }
    }
  }

  /** Returns the unused objects, and leaves them just long enough for a manifest on its way. */
  synchronized List<StoredObject> hurryUnused() {
    List<StoredObject> unused = stillUnused(oldestFirst);
    unused.forEach(
        object -> object.idleRounds = Math.max(object.idleRounds, UNUSED_ROUNDS - HURRIED_ROUNDS));
    return unused;
  }

  synchronized List<StoredObject> stillUnused(List<StoredObject> some) {
    return some.stream().filter(object -> object.users == 0 && !object.dropped).toList();
  }

  private static boolean isReplaced(StoredObject object) {
    return object.users > 0 ? object.users == object.pins : object.idleRounds >= UNUSED_ROUNDS;
  }
}
