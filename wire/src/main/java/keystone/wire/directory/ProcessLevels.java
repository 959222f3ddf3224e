package keystone.wire.directory;

import keystone.model.io.Levels;
import org.jspecify.annotations.Nullable;

/**
 * What one process has said of the format levels that it supports.
 *
 * @param process its name in a sentence
 * @param levels null for a member that has not answered
 */
public record ProcessLevels(String process, @Nullable Levels levels) {
  public boolean supports(int level) {
    return levels != null && levels.contains(level);
  }

  @Override
  public String toString() {
    return process + (levels == null ? " has not answered" : " supports " + levels);
  }
}
