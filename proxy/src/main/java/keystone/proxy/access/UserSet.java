package keystone.proxy.access;

import java.util.List;

/**
 * The users on whose transactions someone has a privilege.
 *
 * @param others whether it holds those who are not exceptions
 */
public record UserSet(boolean others, List<?> exceptions) {
  public boolean contains(String user) {
    return others != exceptions.contains(user);
  }
}
