package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.io.Levels;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.directory.ProcessLevels;

/** The format levels that each member's running process supports (V4). */
public final class MemberLevels implements RollCall.Listener {
  /** A member that takes longer to answer may be cut off, and may have become another build. */
  private static final long ANSWER_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final RollCall rollCall;
  private final List<Address> members;
  private final Map<Integer, Levels> byPosition = new HashMap<>();

  public MemberLevels(Loop loop, RollCall rollCall, List<Address> members) {
    this.loop = loop;
    this.rollCall = rollCall;
    this.members = members;
    byPosition.put(rollCall.self(), loop.level().supported());
    rollCall.listen(this);
  }

  public List<ProcessLevels> all() {
    return IntStream.range(0, members.size())
        .mapToObj(at -> new ProcessLevels("the member at " + members.get(at), byPosition.get(at)))
        .toList();
  }

  /** Calls back when all that is known of the others is from answers given after this call. */
  public void refresh(Runnable done) {
    long number = rollCall.ask();
    loop.schedule(
        ANSWER_NANOS,
        () -> {
          rollCall.others().stream()
              .filter(member -> member.answeredNumber < number)
              .forEach(this::disconnected);
          done.run();
        });
  }

  @Override
  public void answered(RollCall.Member member) {
    byPosition.put(member.position, member.answer.levels());
  }

  /** It may come back as another build. */
  @Override
  public void disconnected(RollCall.Member member) {
    byPosition.remove(member.position);
  }
}
