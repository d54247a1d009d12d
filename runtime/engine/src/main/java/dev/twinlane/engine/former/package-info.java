/**
 * What only logs of rules 1 and 2 need. It is frozen: any change to what it writes would change
 * their hashes.
 */
package dev.twinlane.engine.former;
