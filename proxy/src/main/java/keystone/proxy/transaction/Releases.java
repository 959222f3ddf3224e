package keystone.proxy.transaction;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.query.result.Summary;

/** The keys that were released for a statement (U12). Its client hears of them, however it ends. */
final class Releases {
  private Releases owner = this;
  private List<String> sentences = List.of();

  /** A batch has no client, so its statement does the telling. */
  void passOnTo(Releases statement) {
    owner = statement;
  }

  void note(String sentence) {
    owner.sentences =
        Stream.concat(owner.sentences.stream(), Stream.of(sentence)).distinct().toList();
  }

  void forget() {
    sentences = List.of();
  }

  Summary addTo(Summary summary) {
    return sentences.isEmpty() ? summary : summary.withReleases(sentences);
  }

  KeystoneException addTo(KeystoneException failure) {
    return sentences.isEmpty()
        ? failure
        : new KeystoneException(
            failure.code(), failure.getMessage() + ". " + String.join(" ", sentences), failure);
  }
}
